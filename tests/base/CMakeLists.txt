keylease_add_test(base keylease_net)
