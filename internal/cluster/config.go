package cluster

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

const (
	// ConfigFileName is the file that every node needs.
	ConfigFileName = "cluster.toml"
	// AdministratorFileName is the file that only the initial metadata nodes need, at the first start.
	AdministratorFileName = "administrator.toml"
	// DefaultShardCount is the shard count of a new cluster.
	DefaultShardCount = 16
	// MaxShardCount bounds the number of shards, all of which a listing merges.
	MaxShardCount = 256
	// AdministratorID is the ID of the first user.
	AdministratorID = 1
	// VotersPerDataSite is the number of a group's voters in each of two data sites.
	VotersPerDataSite = 2

	configFormat = 1

	administratorName  = "admin"
	minSecretKeyLength = 16
)

// Config is the static configuration. It is the same on every node and never changes.
type Config struct {
	Format        int            `toml:"format"`
	ClusterID     string         `toml:"cluster_id"`
	DataSites     []string       `toml:"data_sites"`
	WitnessSite   string         `toml:"witness_site"`
	ShardCount    uint32         `toml:"shard_count"`
	MetadataNodes []MetadataNode `toml:"metadata_nodes"`
	// Administrator is nil if its file is absent.
	Administrator *Credentials `toml:"-"`
}

// MetadataNode is one of the nodes that hold the Raft groups when the cluster is created.
type MetadataNode struct {
	Name    string `toml:"name"`
	Site    string `toml:"site"`
	Address string `toml:"address"`
}

// Credentials is an access key and its secret.
type Credentials struct {
	AccessKey string `toml:"access_key"`
	SecretKey string `toml:"secret_key"`
}

func generateCredentials() *Credentials {
	return &Credentials{AccessKey: "MB" + rand.Text()[:18], SecretKey: (rand.Text() + rand.Text())[:40]}
}

// NewConfig returns the configuration of a new cluster with a random ID and administrator key.
// The data sites are the sites of nodes other than witnessSite, in order of appearance.
func NewConfig(nodes []MetadataNode, witnessSite string, shardCount uint32) (*Config, error) {
	config := &Config{
		Format: configFormat, ClusterID: rand.Text(), WitnessSite: witnessSite,
		ShardCount: shardCount, MetadataNodes: nodes, Administrator: generateCredentials(),
	}
	for _, node := range nodes {
		if node.Site != witnessSite && !slices.Contains(config.DataSites, node.Site) {
			config.DataSites = append(config.DataSites, node.Site)
		}
	}
	return config, config.validate()
}

// LoadConfig reads and validates the files that Write created in directory.
func LoadConfig(directory string) (*Config, error) {
	config, path := &Config{}, filepath.Join(directory, ConfigFileName)
	if err := readTOML(path, config); err != nil {
		return nil, err
	}
	if err := config.validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	credentials, path := &Credentials{}, filepath.Join(directory, AdministratorFileName)
	if err := readTOML(path, credentials); errors.Is(err, fs.ErrNotExist) {
		return config, nil
	} else if err != nil {
		return nil, err
	}
	if !namePattern.MatchString(credentials.AccessKey) || len(credentials.SecretKey) < minSecretKeyLength {
		return nil, fmt.Errorf("%s: access_key must match %s and secret_key must have at least %d characters", path, namePattern, minSecretKeyLength)
	}
	config.Administrator = credentials
	return config, nil
}

func readTOML(path string, target any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	err = toml.NewDecoder(bytes.NewReader(bytes.TrimPrefix(text, []byte("\ufeff")))).DisallowUnknownFields().Decode(target)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("%s:%d: unknown key %q", path, line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := malformed.Position()
		return fmt.Errorf("%s:%d: %w", path, line, err)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Write creates the configuration files in directory. It fails if one exists.
func (c *Config) Write(directory string) error {
	if err := writeTOML(filepath.Join(directory, AdministratorFileName), c.Administrator, 0o600); err != nil {
		return err
	}
	return writeTOML(filepath.Join(directory, ConfigFileName), c, 0o644)
}

func writeTOML(path string, value any, mode os.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	return errors.Join(toml.NewEncoder(file).Encode(value), file.Sync(), file.Close())
}

func (c *Config) listSites() []string { return append(slices.Clone(c.DataSites), c.WitnessSite) }

func (c *Config) getVoterCount(site string) int {
	if site == c.WitnessSite {
		return 1
	}
	return VotersPerDataSite
}
