package metadatapb

import (
	"math"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// setEveryField gives each field of message a value other than its default.
func setEveryField(message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		switch field := fields.Get(index); {
		case field.IsList():
			list := message.Mutable(field).List()
			list.Append(list.NewElement())
		case field.Kind() == protoreflect.MessageKind:
			setEveryField(message.Mutable(field).Message())
		default:
			for _, value := range []any{true, "text", []byte("bytes"), uint32(math.MaxUint32), uint64(math.MaxUint64), int64(-1), protoreflect.EnumNumber(1)} {
				if reflect.TypeOf(value) == reflect.TypeOf(field.Default().Interface()) {
					message.Set(field, protoreflect.ValueOf(value))
				}
			}
		}
	}
}

func TestStrippedObjectEncodesAsStripForTask(t *testing.T) {
	var full PinnedObject
	setEveryField(full.ProtoReflect())
	var stripped StrippedObject
	for _, pinned := range []*PinnedObject{&full, {Key: "key", Object: &Object{Index: 3}}} {
		stored, err := pinned.Object.MarshalVT()
		require.NoError(t, err)
		require.Error(t, stripped.SetObject(stored[:len(stored)-1]))
		require.NoError(t, stripped.SetObject(stored))
		require.True(t, proto.Equal(&Object{Index: pinned.Object.Index, FirstIndex: pinned.Object.FirstIndex}, &stripped.Indexes))
		expected, err := pinned.StripForTask().MarshalVT()
		require.NoError(t, err)
		require.Equal(t, expected, stripped.AppendPinned(nil, pinned))
		require.LessOrEqual(t, len(expected), stripped.MeasurePinned(pinned))
	}
}
