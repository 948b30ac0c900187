// Package acceptance tests Mobula's promises about objects with real processes.
package acceptance

import (
	"testing"

	"github.com/mobula-store/mobula/test/harness"
)

const bucket = harness.Bucket

func TestMain(m *testing.M) { harness.Main(m) }
