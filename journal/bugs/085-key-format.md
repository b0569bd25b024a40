# A `client.Key` in an unexported field printed its seed

**Found by.** A model that wrote none of the code, testing the Go client.

**Symptom.** `%v` of a struct with such a field showed the private key.

**Cause.** fmt calls no method on unexported fields.

**Fix.** The key holds a pointer to a string, which fmt never follows.

**Test.** `TestKeyInUnexportedFieldPrintsNoSeed`.

**Rejected.** A function value. Equal keys would differ under `reflect.DeepEqual`.
