// Package jobs tests jobs under faults, with real processes.
package jobs

import (
	"testing"

	"github.com/mobula-store/mobula/test/harness"
)

const bucket = harness.Bucket

func TestMain(m *testing.M) { harness.Main(m) }
