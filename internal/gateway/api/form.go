package api

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"mime/multipart"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/gateway/admission"
)

// formBufferBytes spares a large table the multipart reader's reads of 4 KiB.
const formBufferBytes = 256 << 10

// decodeForm reads a submission whose table is a part of its own, and so needs no JSON escapes. The table's reader
// checks its UTF-8.
func decodeForm(document *admission.DocumentReader, boundary string, request *api.SubmitRequest) error {
	buffered := bufio.NewReaderSize(document.Source, formBufferBytes)
	form := multipart.NewReader(buffered, boundary)
	// document reads the parts in turn.
	openPart := func(name string) error {
		part, err := form.NextRawPart()
		if errors.Is(err, io.EOF) || err == nil && part.FormName() != name {
			return fmt.Errorf("expected the parts %q and %q, in this order", api.RequestPartName, api.TasksPartName)
		}
		document.Source = part
		return err
	}
	if err := openPart(api.RequestPartName); err != nil {
		return err
	}
	if err := decodeJSON(document, request); err != nil {
		return err
	}
	if err := openPart(api.TasksPartName); err != nil {
		return err
	}
	document.EstimateMemory = func(data []byte) (int64, error) { return int64(memoryPerByte * len(data)), nil }
	table, err := io.ReadAll(document)
	if err != nil {
		return err
	}
	if request.Spec.Tasks != "" || len(table) == 0 {
		return fmt.Errorf("expected a table in the part %q, and none in the spec", api.TasksPartName)
	}
	request.Spec.Tasks = string(table)
	// A truncated form gives an error that wraps io.EOF.
	if _, err := form.NextRawPart(); err != io.EOF { //nolint:errorlint
		return errors.Join(fmt.Errorf("expected the end of the form after the part %q", api.TasksPartName), err)
	}
	// The body's signature is verified at its end.
	_, err = io.Copy(io.Discard, buffered)
	return err
}
