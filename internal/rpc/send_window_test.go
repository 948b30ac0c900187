package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSendWindowRestartsAfterIdle(t *testing.T) {
	active := unix.TCPInfo{Snd_cwnd: 100, Snd_mss: 1448, Rto: 220_000, Last_data_sent: 20}
	idle := active
	idle.Last_data_sent = 900
	require.Equal(t, 144_800, computeSendWindow(&active, true))
	require.Equal(t, 14_480, computeSendWindow(&idle, true))
	require.Equal(t, 144_800, computeSendWindow(&idle, false))
	active.Snd_wnd = 80_000
	require.Equal(t, 80_000, computeSendWindow(&active, true))
}
