package api

import (
	"strconv"
	"strings"
	"time"
)

// The names of the settings.
const (
	DefaultImageSetting    = "default-image"
	RepairDelaySetting     = "repair-delay"
	RepairBandwidthSetting = "repair-bandwidth"
	ScrubIntervalSetting   = "scrub-interval"
	JobRetentionSetting    = "job-retention"
)

// Setting is one of the cluster's settings.
type Setting struct {
	Name string `json:"name"`
	// Value is empty while the setting is unset. Default then applies.
	Value       string `json:"value"`
	Default     string `json:"default,omitempty"`
	Description string `json:"description,omitempty"`
}

// SettingValue is the new value of a setting. An empty one unsets it.
type SettingValue struct {
	Value string `json:"value"`
}

// SettingList holds every setting.
type SettingList struct {
	Settings []Setting `json:"settings"`
}

// ParseDuration is time.ParseDuration that also accepts a whole number of 24-hour days, such as 2d.
func ParseDuration(text string) (time.Duration, error) {
	if number, ok := strings.CutSuffix(text, "d"); ok {
		dayCount, err := strconv.ParseUint(number, 10, 16)
		return time.Duration(dayCount) * 24 * time.Hour, err
	}
	return time.ParseDuration(text)
}
