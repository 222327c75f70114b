//! A scan, dressed as DataFusion's table and operator.

use std::{fmt, sync::Arc};

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::{
    catalog::{Session, TableProvider},
    common::{
        Result, Statistics,
        stats::Precision,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    config::ConfigOptions,
    execution::{SendableRecordBatchStream, TaskContext},
    logical_expr::{Expr, TableType},
    physical_expr::{EquivalenceProperties, PhysicalExpr},
    physical_optimizer::PhysicalOptimizerRule,
    physical_plan::{
        DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties,
        aggregates::{AggregateExec, AggregateMode},
        execution_plan::{Boundedness, EmissionType},
        metrics::MetricsSet,
        stream::RecordBatchStreamAdapter,
    },
};
use futures::TryStreamExt;

use crate::{
    aggregate::{self, Partial, Shape},
    error::QueryError,
    execution::Execution,
    fan_out::{Done, Split},
    scan::{Projection, Scan, TraceBloom},
};

/// One partition, since the scan spreads its own work over the cores.
#[derive(Clone)]
pub(crate) struct Leaf {
    scan: Scan,
    yields: Yields,
    properties: Arc<PlanProperties>,
}

#[derive(Clone)]
enum Yields {
    /// With the shape of the aggregation that takes them, if one does.
    Rows(Arc<Projection>, Option<Arc<Shape>>),
    States(Arc<Partial>),
}

impl Leaf {
    pub fn new(scan: Scan, projection: Projection, shape: Option<Shape>) -> Self {
        Self::of(
            scan,
            projection.schema().clone(),
            Yields::Rows(Arc::new(projection), shape.map(Arc::new)),
        )
    }

    pub fn find(plan: &Arc<dyn ExecutionPlan>, name: u128) -> Option<Self> {
        match plan.downcast_ref::<Self>() {
            Some(leaf) => (leaf.scan.name == Some(name)).then(|| leaf.clone()),
            None => plan
                .children()
                .into_iter()
                .find_map(|child| Self::find(child, name)),
        }
    }

    /// For another node, at the cost of `query`.
    pub async fn read_splits(
        &self,
        query: &Arc<Execution>,
        traces: Option<Arc<TraceBloom>>,
        splits: Vec<Split>,
    ) -> Result<Done, QueryError> {
        let scan = traces
            .into_iter()
            .fold(self.scan.charged_to(query.clone()), Scan::among);
        match &self.yields {
            Yields::Rows(projection, _) => scan.read_splits(&**projection, splits).await,
            Yields::States(partial) => scan.read_splits(&**partial, splits).await,
        }
    }

    fn of(scan: Scan, schema: SchemaRef, yields: Yields) -> Self {
        let properties = PlanProperties::new(
            EquivalenceProperties::new(schema),
            Partitioning::UnknownPartitioning(1),
            EmissionType::Incremental,
            Boundedness::Bounded,
        );
        Self {
            scan,
            yields,
            properties: Arc::new(properties),
        }
    }
}

/// Moves the first half of an aggregation into the leaf below it. It must run before the rules that
/// rearrange the halves.
#[derive(Debug)]
pub(super) struct AggregateInLeaf(pub Arc<TaskContext>);

impl PhysicalOptimizerRule for AggregateInLeaf {
    fn name(&self) -> &str {
        "aggregate_in_leaf"
    }

    fn schema_check(&self) -> bool {
        true
    }

    fn optimize(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        _: &ConfigOptions,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let absorb = |step: &Arc<dyn ExecutionPlan>| {
            let operator = step
                .downcast_ref::<AggregateExec>()
                .filter(|it| *it.mode() == AggregateMode::Partial)?;
            let Leaf {
                scan,
                yields: Yields::Rows(input, Some(shape)),
                ..
            } = operator.input().downcast_ref()?
            else {
                return None;
            };
            let partial = Partial::new(
                shape.clone(),
                input.clone(),
                Arc::new(operator.clone()),
                self.0.clone(),
            );
            Some(Arc::new(Leaf::of(
                scan.named("aggregating"),
                step.schema(),
                Yields::States(Arc::new(partial)),
            )))
        };
        let absorbed = plan.transform_up(|step| {
            Ok(absorb(&step).map_or(Transformed::no(step), |leaf| Transformed::yes(leaf)))
        });
        Ok(absorbed?.data)
    }
}

#[async_trait]
impl TableProvider for Leaf {
    fn schema(&self) -> SchemaRef {
        self.properties.eq_properties.schema().clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Temporary
    }

    async fn scan(
        &self,
        _: &dyn Session,
        _: Option<&Vec<usize>>,
        _: &[Expr],
        _: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Arc::new(self.clone()))
    }
}

impl ExecutionPlan for Leaf {
    fn name(&self) -> &str {
        "Scan"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        Vec::new()
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(
        self: Arc<Self>,
        _: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(self)
    }

    fn execute(&self, _: usize, _: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let batches = match &self.yields {
            Yields::Rows(projection, _) => self.scan.run(projection.clone()),
            Yields::States(partial) => aggregate::states(&self.scan, partial),
        };
        let batches = batches.map_err(Into::into);
        Ok(Box::pin(RecordBatchStreamAdapter::new(
            TableProvider::schema(self),
            batches,
        )))
    }

    fn metrics(&self) -> Option<MetricsSet> {
        Some(self.scan.steps.metrics())
    }

    /// Enough for a join to build its table from the smaller side.
    fn partition_statistics(&self, _: Option<usize>) -> Result<Arc<Statistics>> {
        let unknown = Statistics::new_unknown(&TableProvider::schema(self));
        Ok(Arc::new(unknown.with_num_rows(Precision::Inexact(
            self.scan.rows_expected() as usize,
        ))))
    }
}

impl DisplayAs for Leaf {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{self:?}")
    }
}

impl fmt::Debug for Leaf {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let aggregating = if matches!(self.yields, Yields::States(_)) {
            ", aggregating"
        } else {
            ""
        };
        write!(formatter, "Scan: {}{aggregating}", self.scan)
    }
}
