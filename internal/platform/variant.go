package platform

import (
	"os"
	"strings"
)

var variants = os.Getenv("HALTSAFE_VARIANTS")

// HasVariant selects a design under measurement (journal/signer-speed.md).
func HasVariant(name string) bool { return strings.Contains(variants, name) }
