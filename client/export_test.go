package client

// StoreImage lets tests upload bytes that AddImage would never build.
var StoreImage = (*Client).storeImage
