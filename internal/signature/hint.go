package signature

import (
	"unsafe"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	"github.com/oasisprotocol/curve25519-voi/curve"
)

// HintSize is the length of a Hint.
const HintSize = 32

// Hint is the x coordinate of a signature's point R, reduced and little-endian. A signature holds only
// y and the sign of x, and the square root that recovers x is a third of its cost in a large batch.
// Checking a hint takes eight multiplications. Each R has exactly one valid hint.
type Hint [HintSize]byte

// ComputeHint returns the hint of signature, or zeros if its R is not on the curve.
func ComputeHint(signature *[64]byte) Hint {
	point, err := new(edwards25519.Point).SetBytes(signature[:32])
	if err != nil {
		return Hint{}
	}
	x, _, _, _ := point.ExtendedCoordinates() // SetBytes leaves Z at 1.
	return Hint(x.Bytes())
}

// decompressPoint sets point and reports whether compressed is on the curve and has hint, unless that is nil.
func decompressPoint(point *curve.EdwardsPoint, compressed *curve.CompressedEdwardsY, hint *Hint) bool {
	var checked edwards25519.Point
	if hint != nil && !checkHint(&checked, compressed, hint) {
		return false
	}
	if hint != nil && hasSharedLayout {
		point.Set(castPoint(&checked))
		return true
	}
	_, err := point.SetCompressedY(compressed)
	return err == nil
}

// checkHint sets point and reports whether hint is the x coordinate of compressed. As ZIP-215
// requires, y may be unreduced, and the sign bit may be set when x is zero.
func checkHint(point *edwards25519.Point, compressed *curve.CompressedEdwardsY, hint *Hint) bool {
	var x, y, z, t field.Element
	// These two calls fail only for an input of the wrong length.
	_, _ = x.SetBytes(hint[:])
	_, _ = y.SetBytes(compressed[:])
	if Hint(x.Bytes()) != *hint || hint[0]&1 != compressed[31]>>7 && *hint != (Hint{}) {
		return false
	}
	_, err := point.SetExtendedCoordinates(&x, &y, z.One(), t.Multiply(&x, &y))
	return err == nil
}

// castPoint reinterprets a point of edwards25519, the only one of the two libraries that accepts
// coordinates, as one of curve25519-voi, which has the faster multiscalar multiplication. On 64-bit
// platforms both store X, Y, Z and T as five 51-bit limbs each.
func castPoint(point *edwards25519.Point) *curve.EdwardsPoint {
	return (*curve.EdwardsPoint)(unsafe.Pointer(point))
}

// hasSharedLayout reports whether castPoint is correct in this build. Verdicts do not depend on it.
var hasSharedLayout = unsafe.Sizeof(edwards25519.Point{}) == unsafe.Sizeof(curve.EdwardsPoint{}) &&
	addBasePoint(castPoint(edwards25519.NewGeneratorPoint())) == addBasePoint(curve.ED25519_BASEPOINT_POINT)

// addBasePoint returns a sum that depends on all four coordinates of point.
func addBasePoint(point *curve.EdwardsPoint) curve.CompressedEdwardsY {
	return *curve.NewCompressedEdwardsY().SetEdwardsPoint(curve.NewEdwardsPoint().Add(point, curve.ED25519_BASEPOINT_POINT))
}
