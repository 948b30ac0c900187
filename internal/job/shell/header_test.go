package shell

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mobula-store/mobula/internal/testenv"
)

func TestIgnoresHeader(t *testing.T) {
	for _, command := range []string{
		"wc -l", "cat", "awk '{n++; print $NF, $(NF-1)}'", "cut -f1,2 | sort | uniq -c", "grep -vc '^#'", "grep -c '^>' || true", "gzip", "bgzip -c", `printf %d "$(wc -l)"`, "sleep 1; md5sum",
		`awk '!/^#/ {n[$1]++} END {for (k in n) print k, n[k]}'`, "awk 'END{print NR}'", `awk '/^#/ {print; next} $6 > 30'`, `awk '/^#/ || $6 > 30'`,
		`awk -F, -v limit=$LIMIT '$1 !~ /^@/ && $3 > limit' "$MOBULA_INPUT_FILE"`, `awk "{n+=\$1} END {print n}"`, `awk '/^>/ {n++} END {print n}'`,
		`sed 's/^chr//; /^#/d'`, "sed -n -e '/PASS/p' -e 's|a|b|g'", `cat > "$(mktemp "$MOBULA_OUTPUT_DIR/partXXXXXX")"`,
		"awk '{print $2+length($4)-1}'", "grep -E '(IL|PD)-1'", "grep -cE '(IL|PD)-1'", "grep NR-1 | wc -l", "sed -E 's/(PD)-1/x/'", "cut -f2 | awk '{print $1-1}'",
		"grep -cf <(echo a | sort -n)", "cat <(sort -n)", "grep 'a -strand'", "grep -e '-strand'", "grep -- '-1'",
		"cut -f2 | uniq -c | awk '{print length($2)-1}'", "awk '{print $1-1}' | sort | uniq -c", "echo $(awk '{print $1-1}' | wc -l)",
		"awk '{n += length($4)-1} END {print n}'", "k=5; cut -c1-$((k - 1)) | wc -l", `echo "$(basename "$MOBULA_INPUT")-1 $(wc -l)"`,
	} {
		assert.True(t, IgnoresHeader(command), command)
		assert.False(t, SkipsFirstLine(command), command)
	}
	for command, skipsFirstLine := range map[string]bool{
		"tail -n +2 | wc -l": true, "sed 1d": true, "awk -F, 'NR > 1 {print $2}'": true, "cat | tail +2": true,
		"awk 'END {print NR-1}'": false, "echo $(( $(wc -l) - 1 ))": false, "wc -l | awk '{print $1 - 1}'": false,
		"n=$(wc -l); echo $((n - 1))": false, "n=`grep -vc X`; echo $(((${n}-1) / 2))": false, `awk "BEGIN {print $(wc -l)-1}"`: false, "grep -c . | awk '{print ($1)-1}'": false,
		"awk '{seen[$1]} END {print length(seen)-1}'": false, "echo $(($(awk 'END {print NR}') - 1))": false, "echo $(( $(wc -l | cut -f1) - 1 ))": false,
		"head -1": false, "read header; cat": false, "./script": false, "bcftools view -H": false, "stats | tail -n +2": false, "echo $(python3 count.py)": false,
		"awk 'NR % 2'": false, `awk '/^#CHROM/ {split($0, names)} {print names[10]}'`: false, `awk '/^>/ {name = $1} {print name}'`: false,
		"awk 'seen++ {n += $3}'": false, `awk '$1 == "id" {for (i = 1; i <= NF; i++) column[$i] = i} {n += $(column["depth"])}'`: false,
		"awk '!seen {seen = 1; next} 1'": false, "awk -f program": false, `awk "$PROGRAM"`: false, "sed -n '2,$p'": false, "sed '0,/a/d'": false, "grep -A1 '>'": false,
		"grep -n rs1": false, "grep -ob rs1": false, "grep --line-number rs1": false, "cat -n": false, "cat --number-nonblank": false, `grep "-n" a`: false,
		"{ awk '{print $1-1}'; } < <(wc -l)": false, `(cat | awk '{print $1-1}') <<<"$(wc -l)"`: false, "awk '{print $1-1}' <<E\n$(wc -l)\nE": false,
		"awk '{print $1-1}' <(wc -l)": false, `awk '{print $1-1}' <<<"$(wc -l)"`: false, "cut -c1 | uniq -c | awk '{print $1-1}'": false,
	} {
		assert.False(t, IgnoresHeader(command), command)
		assert.Equal(t, skipsFirstLine, SkipsFirstLine(command), command)
	}
}

func TestValueFromTheHeaderNeedsIt(t *testing.T) {
	for command, expected := range map[string]bool{
		`s=$(grep '^#CHROM' "$MOBULA_INPUT_FILE" | cut -f10); awk -v s="$s" '!/^#/ {print s, $2}'`:               false,
		`S=$(sed -n '/^#CHROM/p' "$MOBULA_INPUT_FILE" | cut -f10); sed "s/^/$S /"`:                               false,
		`S=$(sed '/^>/!d' "$MOBULA_INPUT_FILE"); sed "s/^/$S /"`:                                                 false,
		`S=$(sed -n 's/^##source=//p' "$MOBULA_INPUT_FILE"); sed "s/^/$S /"`:                                     false,
		"cat >f; cut -f`grep CHROM f | wc -w` f":                                                                 false,
		`n=$(grep '^#CHROM' "$MOBULA_INPUT_FILE" | tr '\t' '\n' | wc -l); awk -v n="$n" '{print n}'`:             false,
		`grep '^#CHROM' "$MOBULA_INPUT_FILE" >f; s=$(cut -f10 f); awk -v s="$s" '{print s}'`:                     false,
		`s=$(awk '$2 == "POS" {print $10}' "$MOBULA_INPUT_FILE"); awk -v s="$s" '{print s}'`:                     false,
		"cat >f; if grep -q '^@RG' f; then cut -f1 f; fi":                                                        false,
		"cat >f; grep '^#' f; grep -v '^#' f | grep PASS":                                                        true,
		`s=$(grep -o 'NA[0-9]*' "$MOBULA_INPUT_FILE"); sed "s/^/$s /"`:                                           false,
		"grep '^#CHROM' | cut -f10":                                                                              true,
		"cat >f; echo $(grep -c '^>' f) $(grep '^>' f | wc -l) $(grep -v '^#' f | wc -c) $(sed '/^#/d' | wc -c)": true,
		`s=$(echo "$MOBULA_INPUT" | grep -o 'S[0-9]*'); sed "s/^/$s /"`:                                          true,
	} {
		assert.Equal(t, expected, IgnoresHeader(command), command)
	}
}

func TestRowWiseAwkIgnoresTheHeader(t *testing.T) {
	for command, expected := range map[string]bool{
		`awk '!/^#/ {print $4">"$5}'`: true, `awk '/^#/ {next} $6<30 {next} {print $2}'`: true, `awk '!/#/ {print $1}'`: true, `awk '$1 !~ "^#"'`: true,
		`awk -v c=$column '{print $c}'`: false, `awk 'NR == 1 && $1 == "id" {next} 1'`: false,
		`awk '{if ($1 !~ "^#") print s; else s = $10}'`: false, `awk 'substr($1, 1, 1) == ">" {name = $1} {print name}'`: false, `awk '!/#/ && seen++'`: false,
		`awk '$1 == 0 {next} seen++'`: false,
	} {
		assert.Equal(t, expected, IgnoresHeader(command), command)
	}
}

func TestKnownBugSplitRefusesAnAwkVariable(t *testing.T) {
	var violation error
	if !IgnoresHeader(`sample=A; awk -v s="$sample" '!/^#/ {print s, $2}'`) {
		violation = errors.New("a map that needs no header counts as one that does")
	}
	testenv.ExpectBug(t, "N251", violation)
}
