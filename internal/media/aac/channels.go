package aac

// GetChannelConfig returns 0 for a custom layout.
func (f *Format) GetChannelConfig() uint8 { return f.channelConfig }

// IsMonoOrStereo is false for more channels, and for a custom layout, which encoders use only for those.
func (f *Format) IsMonoOrStereo() bool { return f.channelConfig == 1 || f.channelConfig == 2 }
