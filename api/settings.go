package api

// DefaultImageSetting names the image of the jobs that name none.
const DefaultImageSetting = "default-image"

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
