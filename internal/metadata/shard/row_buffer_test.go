package shard

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestBufferedRowsReadAsIfWrittenAtOnce(t *testing.T) {
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: silentLogger{pebble.DefaultLogger}})
	require.NoError(t, err)
	defer func() { require.NoError(t, database.Close()) }()
	m, batch := NewMachine(testShard), database.NewIndexedBatch()
	require.NoError(t, m.Load(database))
	m.reader, m.batch = batch, batch

	random, expected := rand.New(rand.NewPCG(1, 2)), map[string]string{}
	tables := []byte{tableCopy, tableObject, tablePart}
	// scanPeriod varies the rows between two flushes, so that the hash table grows and shrinks.
	for _, scanPeriod := range []int{3000, 10, 1000} {
		for step := range 10_000 {
			prefix := fmt.Sprintf("%c%d/", tables[random.IntN(len(tables))], random.IntN(10))
			key := fmt.Sprint(prefix, random.IntN(40))
			switch operation := random.IntN(scanPeriod); {
			case operation == 0 && prefix[0] != tableObject:
				m.deleteRows([]byte(prefix))
				for key := range expected {
					if strings.HasPrefix(key, prefix) {
						delete(expected, key)
					}
				}
			case operation == 1:
				require.NoError(t, m.FinishBatch(batch))
				require.Zero(t, m.GetBufferedSize())
				require.NoError(t, batch.Commit(pebble.NoSync))
				batch = database.NewIndexedBatch()
				m.reader, m.batch = batch, batch
			case operation < 4:
				actual, expectedRows := map[string]string{}, map[string]string{}
				m.scanPrefix([]byte(prefix[:1]), func(key, value []byte) { actual[string(key)] = string(value) })
				for key, value := range expected {
					if key[0] == prefix[0] {
						expectedRows[key] = value
					}
				}
				require.Equal(t, expectedRows, actual)
			case operation%3 == 0:
				m.deleteRow([]byte(key))
				delete(expected, key)
			case operation%3 == 1:
				expected[key] = strings.Repeat(fmt.Sprint(step), random.IntN(3))
				m.putValue([]byte(key), []byte(expected[key]))
			default:
				value, found := m.getValue([]byte(key))
				expectedValue, isExpected := expected[key]
				require.Equal(t, isExpected, found, key)
				require.Equal(t, expectedValue, string(value), key)
			}
		}
	}
	require.NoError(t, m.err)
}

func TestBufferedRowsAreSortedByKey(t *testing.T) {
	buffer, random := newRowBuffer(), rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		key := make([]byte, 1+random.IntN(14))
		for index := range key {
			key[index] = byte(-random.IntN(2))
		}
		buffer.addRow(key, 0, false)
		buffer.addRow(append([]byte("a prefix that many keys share"), key[1:]...), 0, false)
	}
	batch := new(pebble.Batch)
	rowCount := len(buffer.rows)
	require.NoError(t, buffer.flushRows(batch))
	reader, previous := batch.Reader(), []byte{}
	for range rowCount {
		_, key, _, _, err := reader.Next()
		require.NoError(t, err)
		require.Less(t, string(previous), string(key))
		previous = key
	}
}
