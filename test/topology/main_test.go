// Package topology tests the loss, removal and addition of disks, nodes and sites, with real processes.
package topology

import (
	"testing"

	"github.com/mobula-store/mobula/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
