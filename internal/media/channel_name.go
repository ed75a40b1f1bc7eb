package media

import (
	"fmt"
)

var channelNamePattern = namePattern{first: "a-z0-9", rest: "a-z0-9_-", maxLength: 64}

// ValidateChannelName checks that name is safe in a URL path, a file name and an etcd key.
func ValidateChannelName(name string) error {
	if !channelNamePattern.MatchString(name) {
		return fmt.Errorf(`channel name %.80q must have 1 to 64 of a-z, 0-9, "-" and "_", and start with a letter or digit`, name)
	}
	return nil
}
