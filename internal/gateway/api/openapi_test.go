package api

import (
	"maps"
	"os"
	"path"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/mobula-store/mobula/api"
)

type schema struct {
	Ref          string `yaml:"$ref"`
	Type, Format string
	Items        *schema
	Properties   map[string]*schema
}

type message struct {
	Ref     string `yaml:"$ref"`
	Content map[string]struct{ Schema *schema }
}

type describedOperation struct {
	Summary     string
	RequestBody message `yaml:"requestBody"`
	Responses   map[string]message
}

type description struct {
	Paths      map[string]struct{ Get, Put, Post, Delete *describedOperation }
	Components struct {
		Responses map[string]message
		Schemas   map[string]*schema
	}
	visitedSchemas map[string]bool
}

// checkMessage compares the JSON content of a request or reply with goType, which is nil if there is none.
func (d *description) checkMessage(t *testing.T, described message, goType reflect.Type, location string) {
	if described.Ref != "" {
		described = d.Components.Responses[path.Base(described.Ref)]
	}
	delete(described.Content, "application/octet-stream")
	delete(described.Content, "multipart/form-data")
	if goType == nil {
		assert.Empty(t, described.Content, location)
		return
	}
	require.Len(t, described.Content, 1, location)
	for _, content := range described.Content {
		d.checkSchema(t, content.Schema, goType, location)
	}
}

func (d *description) checkSchema(t *testing.T, described *schema, goType reflect.Type, location string) {
	require.NotNil(t, described, location)
	switch kind := goType.Kind(); {
	case kind == reflect.Pointer:
		d.checkSchema(t, described, goType.Elem(), location)
	case goType == reflect.TypeFor[time.Time]():
		assert.Equal(t, schema{Type: "string", Format: "date-time"}, *described, location)
	case goType == reflect.TypeFor[[]byte]():
		assert.Equal(t, schema{Type: "string", Format: "byte"}, *described, location)
	case kind == reflect.Slice:
		assert.Equal(t, "array", described.Type, location)
		d.checkSchema(t, described.Items, goType.Elem(), location)
	case kind == reflect.Struct:
		require.Equal(t, "#/components/schemas/"+goType.Name(), described.Ref, location)
		d.visitedSchemas[goType.Name()] = true
		definition := d.Components.Schemas[goType.Name()]
		require.NotNil(t, definition, location)
		for field := range goType.Fields() {
			name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			d.checkSchema(t, definition.Properties[name], field.Type, goType.Name()+"."+name)
		}
		assert.Len(t, definition.Properties, goType.NumField(), goType.Name())
	default:
		expected := map[reflect.Kind]string{reflect.String: "string", reflect.Bool: "boolean", reflect.Float64: "number", reflect.Map: "object"}[kind]
		if reflect.Int <= kind && kind <= reflect.Uint64 {
			expected = "integer"
		}
		assert.Equal(t, expected, described.Type, location)
	}
}

func TestOpenAPIDescribesEveryRouteAndType(t *testing.T) {
	encoded, err := os.ReadFile("../../../api/openapi.yaml")
	require.NoError(t, err)
	d := description{visitedSchemas: map[string]bool{}}
	require.NoError(t, yaml.Unmarshal(encoded, &d))

	unserved := map[string]*describedOperation{}
	for pattern, item := range d.Paths {
		for method, described := range map[string]*describedOperation{"GET": item.Get, "PUT": item.Put, "POST": item.Post, "DELETE": item.Delete} {
			if described != nil {
				unserved[method+" "+pattern] = described
			}
		}
	}
	for _, served := range new(handler).listRoutes() {
		name := served.method + " /" + served.path
		described := unserved[name]
		require.NotNil(t, described, name)
		delete(unserved, name)
		assert.Equal(t, served.access == accessAdministrator, strings.Contains(described.Summary, "administrators only"), name)
		d.checkMessage(t, described.RequestBody, served.requestType, name+" request")
		d.checkMessage(t, described.Responses["200"], served.replyType, name+" reply")
		d.checkMessage(t, described.Responses["default"], reflect.TypeFor[api.Error](), name+" error")
	}
	assert.Empty(t, unserved)
	assert.ElementsMatch(t, slices.Collect(maps.Keys(d.Components.Schemas)), slices.Collect(maps.Keys(d.visitedSchemas)))
}
