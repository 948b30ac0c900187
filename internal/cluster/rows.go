package cluster

import (
	"encoding/binary"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
)

const (
	formatKey      = "f"
	versionKey     = "v"
	rowPrefix      = "r"
	outcomePrefix  = "o"
	sequencePrefix = "s"
)

func newSettingsRow(settings *clusterpb.Settings) *clusterpb.Row {
	return &clusterpb.Row{Value: &clusterpb.Row_Settings{Settings: settings}}
}

func newGroupRow(group *clusterpb.Group) *clusterpb.Row {
	return &clusterpb.Row{Value: &clusterpb.Row_Group{Group: group}}
}

func newNodeRow(node *clusterpb.Node) *clusterpb.Row {
	return &clusterpb.Row{Value: &clusterpb.Row_Node{Node: node}}
}

func newUserRow(user *clusterpb.User) *clusterpb.Row {
	return &clusterpb.Row{Value: &clusterpb.Row_User{User: user}}
}

func newAccessKeyRow(key *clusterpb.AccessKey) *clusterpb.Row {
	return &clusterpb.Row{Value: &clusterpb.Row_AccessKey{AccessKey: key}}
}

func newBucketRow(bucket *clusterpb.Bucket) *clusterpb.Row {
	return &clusterpb.Row{Value: &clusterpb.Row_Bucket{Bucket: bucket}}
}

func markDeleted(row *clusterpb.Row) *clusterpb.Row {
	row.Deleted = true
	return row
}

func isCredential(row *clusterpb.Row) bool {
	return row.GetUser() != nil || row.GetAccessKey() != nil || row.GetUserGroup() != nil || row.GetGrant() != nil || row.GetQuota() != nil
}

func encodeNumericKey(prefix string, number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(prefix), number)
}

func encodeRowKey(row *clusterpb.Row) []byte {
	switch value := row.Value.(type) {
	case *clusterpb.Row_Group:
		return encodeNumericKey(rowPrefix+"g", uint64(value.Group.Id))
	case *clusterpb.Row_Node:
		return encodeNumericKey(rowPrefix+"n", uint64(value.Node.Id))
	case *clusterpb.Row_User:
		return encodeNumericKey(rowPrefix+"u", value.User.Id)
	case *clusterpb.Row_AccessKey:
		return []byte(rowPrefix + "k" + value.AccessKey.Id)
	case *clusterpb.Row_Bucket:
		return encodeNumericKey(rowPrefix+"b", value.Bucket.Id)
	case *clusterpb.Row_UserGroup:
		return encodeNumericKey(rowPrefix+"m", value.UserGroup.Id)
	case *clusterpb.Row_Grant:
		key := binary.BigEndian.AppendUint64(encodeNumericKey(rowPrefix+"a", value.Grant.BucketId), value.Grant.GranteeId)
		return append(key, value.Grant.Prefix...)
	case *clusterpb.Row_Quota:
		return encodeNumericKey(rowPrefix+"q", value.Quota.UserId)
	case *clusterpb.Row_OperatorSetting:
		return []byte(rowPrefix + "o" + value.OperatorSetting.Name)
	default:
		return []byte(rowPrefix + "s")
	}
}
