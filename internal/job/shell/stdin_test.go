package shell

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadsStdinOnce(t *testing.T) {
	for command, expected := range map[string]bool{
		"grep -c X":                               true,
		"zcat | python3 count.py | sort":          true,
		"zcat | while read -r line; do wc; done":  true,
		`n=$(zcat | wc -l); echo "$MOBULA_INPUT"`: true,
		"wc -l || true":                           true,
		"date +%s; wc -c":                         true,
		"awk '{getline; print}' -":                true,
		"grep -c TATA":                            true,
		`awk 'BEGIN {system("head -1; sort")}'`:   false,
		`gawk 'BEGIN {"head -1" | getline} 1'`:    false,
		"awk -F, -f program.awk":                  false,
		"LC_ALL=C grep -nT X":                     false,
		"head -n 1 - -":                           false,
		"gzip -cd | head":                         true,
		"grep -aE X | head":                       true,
		"stat -c %s -":                            false,
		"head -1; date -f -":                      false,
		"grep X | head":                           false,
		"grep -e -c":                              false,
		"grep -c -I X":                            false,
		"gzip | head -c 100":                      false,
		"zstd -c":                                 false,
		"gunzip -l":                               false,
		"wc":                                      false,
		"head -1; sort":                           false,
		"(head -1; sort) | uniq":                  false,
		"read -r header; sort":                    false,
		"for i in 1 2; do head -1; done":          false,
		"grep -f <(head -1)":                      false,
		"python3 count.py":                        false,
		`zcat "$MOBULA_INPUT_FILE"`:               false,
		"sort - /dev/stdin":                       false,
		"cat() { head -1; sort; }; cat":           false,
		"$program":                                false,
	} {
		require.Equal(t, expected, ReadsStdinOnce(command), command)
	}
}

func TestMayStopEarly(t *testing.T) {
	for command, expected := range map[string]bool{
		"zcat | head -4":                   true,
		"if grep -iq X; then echo yes; fi": true,
		"grep -m 1 X":                      true,
		"awk 'NR > 9 {exit} 1' | sort":     true,
		"sed -n '5{p;q}'":                  true,
		`echo "$MOBULA_INPUT"`:             true,
		"grep -c X":                        false,
		"zcat | grep X | wc -l":            false,
		"cut -f1 | sort | uniq -c | head":  false,
		"n=$(md5sum)":                      false,
	} {
		require.Equal(t, expected, MayStopEarly(command), command)
	}
}
