package table

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGroupColumnHasOneVisibleValueForEachGroup(t *testing.T) {
	for rows, expected := range map[string]string{
		"1,s1\n2,s1 \n3,S1\n4,s 1\n5,s 1\n": "",
		"1,s1\n2,\n":                        "line 3: the column sample of group-by is empty",
		"1,\" \u200b\"\n":                   "line 2: the column sample of group-by is empty",
		"1,s1\n2,\"s1 \"\n":                 `line 2: the column sample of group-by has "s1" here and "s1 " in another row`,
		"1,s\u200b1\n2,s1\n":                `line 3: the column sample of group-by has "s1" here and "s\u200b1"`,
		"1,s\u00a01\n2,s  1\n":              "look alike",
		"1,\u00e9\n2,e\u0301\n":             "look alike",
		"1,s-1\n2,s\u20131\n":               "look alike",
	} {
		if err := CheckGroupColumn("lane,sample\n"+rows, "sample"); expected == "" {
			require.NoError(t, err, "%q", rows)
		} else {
			require.ErrorContains(t, err, expected, "%q", rows)
		}
	}
}

func TestListLinesThatMayNotBeValuesAreRejected(t *testing.T) {
	for _, line := range []string{" #chr2", "region", `"chr2"`, "chr2,,"} {
		_, err := ParseListLine("region", line)
		require.ErrorContains(t, err, "as a quoted cell of --tasks", "%q", line)
	}
	for _, expected := range []string{"chr2:1,000-2,000", "a b", "a#b", `"a" "b"`, `"`, ",", "chr1\t1\t9", ""} {
		value, err := ParseListLine("region", "\ufeff\u00a0"+expected+" \t")
		require.NoError(t, err, "%q", expected)
		require.Equal(t, expected, value)
	}
}

func findTitleError(sheet, commands string) error {
	_, err := CheckTitle(sheet, commands)
	return err
}

func TestTitleOfOneWordIsRejected(t *testing.T) {
	require.ErrorContains(t, findTitleError("Cohort\nreads\ns3://b/k\n", "./run.sh"), "line 3: the row before it, reads, may be the header")
	require.ErrorContains(t, findTitleError("Cohort\n\nsample\ns1\n", `echo "${sample}"`), "below the title Cohort")
	for _, commands := range []string{`grep -c "$gene" genes.txt`, `awk '$1 == ENVIRON["gene"]'`, `python -c 'os.getenv("gene")'`} {
		require.ErrorContains(t, findTitleError("genes\ngene\nA\n", commands), "below the title genes")
	}
	for sheet, commands := range map[string]string{
		"id\nx\ny\n": `echo $x ${#id}`, "key\nx\ny\n": `echo $x | awk '{print ENVIRON["key"]}'`,
		"sample\ns1\ns2\n": "./run.sh $s10", "name\nx\ny\n": "x=1; echo $x $name", "a,b\nreads,1\ns3://b/k,2\n": "$reads", "a\n(\ns3://b/k\n": "", "a\nb\n": "",
	} {
		require.NoError(t, findTitleError(sheet, commands), "%q", sheet)
	}
}

func TestRowsThatResembleHeadersOrCommentsAreKept(t *testing.T) {
	for _, sheet := range []string{"a,b\nB,A\n", "id,gene\nid,id\n", "id,gene\n\"#1\",A\n", "\"id\",gene\n\"#1,2\",A\n", "gene\n\"Gene\"\n"} {
		records, err := readRecords(sheet)
		require.NoError(t, err, "%q", sheet)
		require.Len(t, records, 2)
	}
}
