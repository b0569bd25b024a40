package jsonrpc

// WithPrecondition returns a method that answers with the error of check, if there is one.
func (m Method) WithPrecondition(check func() error) Method {
	invoke := m.invoke
	m.invoke = func(call *Call, decodeParams func(any) error) (any, error) {
		if err := check(); err != nil {
			return nil, err
		}
		return invoke(call, decodeParams)
	}
	return m
}
