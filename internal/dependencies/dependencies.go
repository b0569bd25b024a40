//go:build dependencies

// Package dependencies pins modules until the packages that import them exist.
package dependencies

import (
	_ "filippo.io/age"
	_ "github.com/cockroachdb/pebble/v2"
	_ "github.com/cockroachdb/pebble/v2/vfs/errorfs"
	_ "github.com/cometbft/cometbft/abci/client"
	_ "github.com/cometbft/cometbft/abci/example/kvstore"
	_ "github.com/cometbft/cometbft/abci/server"
	_ "github.com/cometbft/cometbft/light"
	_ "github.com/cometbft/cometbft/light/provider/http"
	_ "github.com/cometbft/cometbft/light/store/db"
	_ "github.com/cometbft/cometbft/node"
	_ "github.com/cometbft/cometbft/privval"
	_ "github.com/cometbft/cometbft/rpc/client/http"
	_ "github.com/gorilla/websocket"
	_ "github.com/hashicorp/golang-lru/v2"
	_ "github.com/klauspost/reedsolomon"
	_ "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	_ "github.com/pelletier/go-toml/v2"
	_ "github.com/planetscale/vtprotobuf/protohelpers"
	_ "github.com/prometheus/client_golang/prometheus/promhttp"
	_ "github.com/prometheus/client_golang/prometheus/testutil"
	_ "github.com/prometheus/procfs"
	_ "github.com/santhosh-tekuri/jsonschema/v6"
	_ "github.com/spf13/cobra"
	_ "github.com/stretchr/testify/require"
	_ "golang.org/x/net/netutil"
	_ "golang.org/x/sync/errgroup"
	_ "golang.org/x/sys/unix"
	_ "golang.org/x/term"
	_ "golang.org/x/text/encoding/unicode"
	_ "golang.org/x/time/rate"
	_ "pgregory.net/rapid"
)
