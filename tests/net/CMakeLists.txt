keylease_add_test(net keylease_net)
