use proptest::prelude::*;
use proptest::sample::{Index, subsequence};
use tessellate_wire::Hash;
use tessellate_wire::merkle::{Proof, Tree};

fn tree(leaves: u16) -> Tree {
    Tree::new((0..leaves).map(|leaf| Hash::of("leaf", &leaf)).collect())
}

fn chosen_leaves() -> impl Strategy<Value = (u16, Vec<u16>)> {
    (1..300_u16)
        .prop_flat_map(|count| (Just(count), subsequence((0..count).collect::<Vec<_>>(), 1..=count.into())))
}

proptest! {
    #[test]
    fn a_proof_leads_to_the_root((count, indices) in chosen_leaves()) {
        let tree = tree(count);
        prop_assert_eq!(tree.prove(&indices).root(), Some(tree.root()));
    }

    #[test]
    fn a_changed_proof_does_not((count, indices) in chosen_leaves(), pick: Index, change in 0..4) {
        let tree = tree(count);
        let mut proof = tree.prove(&indices);
        match change {
            0 => pick.get_mut(&mut proof.leaves).1.0[0] ^= 1,
            1 => pick.get_mut(&mut proof.leaves).0 ^= 1,
            2 => proof.leaf_count += 1,
            _ => proof.siblings.push(Hash::ZERO),
        }
        prop_assert_ne!(proof.root(), Some(tree.root()));
    }

    #[test]
    fn an_arbitrary_proof_proves_nothing(leaf_count: u16, indices: Vec<u16>, siblings in 0..20_usize) {
        let leaves = indices.into_iter().map(|index| (index, Hash::ZERO)).collect();
        let proof = Proof { leaf_count, leaves, siblings: vec![Hash::ZERO; siblings] };
        prop_assert_ne!(proof.root(), Some(tree(leaf_count.min(300)).root()));
    }
}
