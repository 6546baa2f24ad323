# board show of a mistyped id printed an empty board

The manual promises `not-found`, and only edits gave it, which was known when 0.8 was released. The Rust SDK now checks an id's spelling when it opens a board, as the npm package does. The test is `a_mistyped_id_makes_no_board`, which used to expect the empty board.
