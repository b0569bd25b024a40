// Package scenarios embeds the scenario files of this directory, which are also the presets of `localnet up`.
package scenarios

import "embed"

// Files holds every scenario as NAME.json.
//
//go:embed *.json
var Files embed.FS
