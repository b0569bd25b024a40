package jsonrpc

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/url"
	"reflect"
	"strconv"
	"strings"
	"time"
)

// Method is a callable RPC method.
type Method struct {
	// IsCheap exempts a method that only reads memory from waiting for a worker.
	IsCheap bool
	// HasReservedWorker runs a short method that never waits on a worker that no other kind of request can occupy.
	HasReservedWorker bool
	// NeedsWebSocket hides the method from HTTP clients.
	NeedsWebSocket bool
	// Timeout, unless zero, sets Call.AnswerDeadline. It starts at the request's arrival.
	Timeout time.Duration

	parameterNames []string
	invoke         func(call *Call, decodeParams func(target any) error) (any, error)
}

// NewMethod wraps handle. The fields of Params, in order and by their JSON names, are the method's
// parameters. A json.RawMessage result is sent as it is; others use CometBFT's JSON encoding.
func NewMethod[Params, Result any](handle func(*Call, Params) (Result, error)) Method {
	return Method{
		parameterNames: listParameterNames(reflect.TypeFor[Params]()),
		invoke: func(call *Call, decodeParams func(any) error) (any, error) {
			var params Params
			if err := decodeParams(&params); err != nil {
				return nil, newInvalidParamsError(err)
			}
			return handle(call, params)
		},
	}
}

// Integer is a parameter that may be a JSON number or a decimal string.
type Integer int64

// UnmarshalJSON implements json.Unmarshaler.
func (i *Integer) UnmarshalJSON(data []byte) error {
	if bytes.Equal(data, nullID) {
		return nil
	}
	value, err := strconv.ParseInt(strings.Trim(string(data), `"`), 10, 64)
	if err != nil {
		return fmt.Errorf("%.40s is not a 64-bit integer", data)
	}
	*i = Integer(value)
	return nil
}

// Hex is a byte string parameter that is hexadecimal in JSON. A plain []byte is base64.
type Hex []byte

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hex) UnmarshalText(text []byte) (err error) {
	*h, err = hex.DecodeString(strings.TrimPrefix(strings.ToLower(string(text)), "0x"))
	return err
}

func listParameterNames(params reflect.Type) []string {
	names := make([]string, params.NumField())
	for index := range names {
		names[index] = params.Field(index).Tag.Get("json")
	}
	return names
}

// decodeJSONParams fills the struct that target points to from an object or a positional array.
func decodeJSONParams(params json.RawMessage, target any) error {
	if len(params) == 0 {
		return nil
	}
	if params[0] != '[' {
		return json.Unmarshal(params, target)
	}
	fields := reflect.ValueOf(target).Elem()
	decoder := json.NewDecoder(bytes.NewReader(params))
	_, err := decoder.Token()
	for index := 0; err == nil && decoder.More(); index++ {
		if index == fields.NumField() {
			return fmt.Errorf("too many parameters, expected %v", listParameterNames(fields.Type()))
		}
		err = decoder.Decode(fields.Field(index).Addr().Interface())
	}
	return err
}

// decodeURIParams fills the struct that target points to from a query string.
func decodeURIParams(values url.Values, target any) error {
	fields := reflect.ValueOf(target).Elem()
	for index, name := range listParameterNames(fields.Type()) {
		if text := values.Get(name); text != "" {
			if err := decodeURIValue(text, fields.Field(index)); err != nil {
				return fmt.Errorf("parameter %s: %w", name, err)
			}
		}
	}
	return nil
}

// decodeURIValue follows CometBFT: a string or byte string is 0x and hex digits, or quoted text.
// Anything else is JSON. In addition, a string needs no quotes.
func decodeURIValue(text string, field reflect.Value) error {
	isString := field.Kind() == reflect.String
	isBytes := field.Kind() == reflect.Slice && field.Type().Elem().Kind() == reflect.Uint8 &&
		field.Type() != reflect.TypeFor[json.RawMessage]()
	if !isString && !isBytes {
		return json.Unmarshal([]byte(text), field.Addr().Interface())
	}
	var err error
	switch {
	case strings.HasPrefix(text, "0x") || strings.HasPrefix(text, "0X"):
		var decoded Hex
		err = decoded.UnmarshalText([]byte(text))
		text = string(decoded)
	case strings.HasPrefix(text, `"`):
		err = json.Unmarshal([]byte(text), &text)
	case !isString:
		err = fmt.Errorf("%.40q is neither 0x followed by hex digits nor quoted text", text)
	}
	field.Set(reflect.ValueOf(text).Convert(field.Type()))
	return err
}
