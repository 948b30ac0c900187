package maintenance

// A checkpoint saves the position of a joining site's check. Without an intact one, the check starts over.
//
//	CRC-32 of the payload u32 | the message

import (
	"encoding/binary"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/durable"
)

// loadCheckpoint resets message if the file is absent or damaged.
func loadCheckpoint(fs vfs.FS, path string, message proto.Message) {
	proto.Reset(message)
	file, err := fs.Open(path)
	if err != nil {
		return
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil || len(content) < crc32.Size || crc32.ChecksumIEEE(content[crc32.Size:]) != binary.BigEndian.Uint32(content) {
		return
	}
	if proto.Unmarshal(content[crc32.Size:], message) != nil {
		proto.Reset(message)
	}
}

func saveCheckpoint(fs vfs.FS, path string, message proto.Message) error {
	payload, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	return durable.ReplaceFile(fs, path, append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(payload)), payload...))
}
