package sandbox

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

// The kernel drops a descriptor without a control buffer in the same way as at RLIMIT_NOFILE, which other tests share.
func TestFrameThatLostItsDescriptorIsAnError(t *testing.T) {
	t.Parallel()
	pair, err := newSocketPair(unix.SOCK_STREAM)
	require.NoError(t, err)
	defer closeAll(pair[:]...)
	for name, receive := range map[string]func(data, control []byte) (int, int, error){
		"node":   func(data, _ []byte) (int, int, error) { return tryTransfer(unix.SYS_RECVMSG, pair[1], data, nil, 0) },
		"runner": func(data, _ []byte) (int, int, error) { return receiveMessage(pair[1], data, nil) },
	} {
		require.NoError(t, (&frameWriter{socket: pair[0]}).send(&sandboxpb.Reply{Stdout: []byte("start")}, pair[0]))
		_, err := (&frameReader{receive: receive}).read(&sandboxpb.Reply{})
		require.ErrorIs(t, err, errDescriptorsDropped, name)
	}
}

// fillStrings sets every string field of m, and of the messages up to depth levels below it.
func fillStrings(m protoreflect.Message, depth int) {
	fields := m.Descriptor().Fields()
	for index := range fields.Len() {
		switch field := fields.Get(index); {
		case field.Kind() == protoreflect.StringKind && field.IsList():
			m.Mutable(field).List().Append(protoreflect.ValueOfString(string(field.Name())))
		case field.Kind() == protoreflect.StringKind:
			m.Set(field, protoreflect.ValueOfString(string(field.Name())))
		case field.Message() == nil || depth == 0:
		case field.IsList():
			fillStrings(m.Mutable(field).List().AppendMutable().Message(), depth-1)
		default:
			fillStrings(m.Mutable(field).Message(), depth-1)
		}
	}
}

func TestNoDecodedStringChangesWithItsFrame(t *testing.T) {
	t.Parallel()
	for _, sent := range []proto.Message{&sandboxpb.Root{}, &sandboxpb.Setup{}, &sandboxpb.Request{}, &sandboxpb.Reply{}} {
		fillStrings(sent.ProtoReflect(), 3)
		frame, err := proto.Marshal(sent)
		require.NoError(t, err)
		received := sent.ProtoReflect().New().Interface()
		require.NoError(t, decodeFrame(frame, received.(message)))
		clear(frame)
		require.True(t, proto.Equal(sent, received), "%v has become %v", sent, received)
	}
}

// The values have equal lengths, so each lies where its predecessor lay in the runner's buffer.
func TestEachTaskSeesItsOwnVariables(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	input := []byte("AAAA\nCCCC\nCCCC\nGGGG\nGGGG\nGGGG\n")
	for command, expected := range map[string]map[string]string{
		`grep -c "$value"`:         {"AAAA": "1\n", "CCCC": "2\n", "GGGG": "3\n"},
		`grep -c "$value"; true`:   {"AAAA": "1\n", "CCCC": "2\n", "GGGG": "3\n"},
		`tr -d "$value" | wc -c`:   {"A": "26\n", "C": "22\n", "G": "18\n"},
		`awk "$value" | tail -n 1`: {"/A/": "AAAA\n", "/C/": "CCCC\n", "/G/": "GGGG\n"},
		`"$value" -n 1`:            {"head": "AAAA\n", "tail": "GGGG\n"},
	} {
		for range 20 {
			for value, output := range expected {
				task := newTask(command, input)
				task.Variables = []string{"value=" + value}
				s.requireTaskOutput(task, output)
			}
		}
	}
}
